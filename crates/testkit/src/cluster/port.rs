//! Loopback ports that stay reserved while the process that listens on them restarts.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use socket2::{Domain, Socket, Type};

/// An ephemeral loopback port, held by a socket that is bound but never listens.
///
/// On Linux a child that sets `SO_REUSEADDR` can listen on the port, connections are refused while
/// none does, and the kernel gives the port to no other socket. Other systems refuse the second
/// `bind`, so there the port is only chosen, not held.
pub struct ReservedPort {
    address: SocketAddr,
    _socket: Option<Socket>,
}

impl ReservedPort {
    /// Reserves a free port.
    pub fn reserve() -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
        let address = socket
            .local_addr()?
            .as_socket()
            .ok_or(io::ErrorKind::AddrNotAvailable)?;
        Ok(Self {
            address,
            _socket: cfg!(target_os = "linux").then_some(socket),
        })
    }

    /// The reserved address.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn reserved_port_accepts_connections_only_while_a_listener_is_bound() {
        let port = ReservedPort::reserve().unwrap();
        for _ in 0..2 {
            assert!(TcpStream::connect(port.address()).is_err());
            let listener = TcpListener::bind(port.address()).unwrap();
            let _client = TcpStream::connect(port.address()).unwrap();
            listener.accept().unwrap();
        }
    }
}
