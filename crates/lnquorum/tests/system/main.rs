//! End-to-end tests of the `lnquorum` binary, on clusters of real processes.
#![allow(clippy::unwrap_used)]

mod accidents;
mod admin;
mod bench;
mod command;
mod commands;
mod dormant_voter;
mod election;
mod gateway;
mod haproxy;
mod history;
mod hostile_node;
mod local_cluster;
mod node;
mod onchain;
mod operations;
mod operator_pages;
mod rotation;
mod scripted;
mod setup;
mod stored_formats;
mod takeovers;
mod tutorial;
mod voter_process;
