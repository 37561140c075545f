"""Loopback ports that stay reserved while the process that listens on them starts or restarts."""

import socket

reservations = []


def reserve_port():
    """Returns a port that a bound socket holds without listening, so that the kernel gives it to no other socket.

    A process that sets SO_REUSEADDR can still listen on it.
    """
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    reservations.append(reservation)
    return reservation.getsockname()[1]
