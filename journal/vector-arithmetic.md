# Curve arithmetic in AVX-512 lanes

## Problem

Curve arithmetic is more than half of a device's CPU time, and [no library](less-cryptography.md) does it faster.

## Design

A step has too few independent operations to fill eight lanes, so the lanes also work within one operation: on the windows of a scalar, and on the products of a doubling.
