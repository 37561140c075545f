//! A bound on the connections of a listener that idle connections cannot exhaust.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

const ACCEPT_ERROR_DELAY: Duration = Duration::from_millis(50);

/// Counts connections. When it is full, a new connection evicts the oldest unprotected one of the
/// source that has the most. A source is an IPv4 address or an IPv6 /64.
#[derive(Clone)]
pub struct ConnectionPool(Arc<Mutex<State>>);

/// One connection's entry in a [`ConnectionPool`], until it is dropped.
pub struct Admission {
    pool: ConnectionPool,
    source: IpAddr,
    id: u64,
    evicted: CancellationToken,
    is_protected: bool,
}

#[derive(Default)]
struct State {
    free_count: usize,
    next_id: u64,
    /// The unprotected connections by source and id.
    evictable: BTreeMap<IpAddr, BTreeMap<u64, CancellationToken>>,
    /// Each source's connection count and oldest id. The last entry loses a connection next.
    ranking: BTreeSet<(usize, Reverse<u64>, IpAddr)>,
}

/// Accepts connections until the future is dropped, and runs the future of `serve` for each until
/// it completes or `pool` evicts its connection.
pub async fn serve_connections<F: Future + Send + 'static>(
    listener: TcpListener,
    pool: ConnectionPool,
    mut serve: impl FnMut(TcpStream, Admission) -> F,
) {
    let mut tasks = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((stream, address)) => {
                if let (Ok(()), Some(admission)) =
                    (stream.set_nodelay(true), pool.admit(address.ip()))
                {
                    let evicted = admission.evicted.clone();
                    let future = serve(stream, admission);
                    tasks.spawn(async move { drop(evicted.run_until_cancelled(future).await) });
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_ERROR_DELAY).await;
            }
        }
        while tasks.try_join_next().is_some() {}
        // Lets admitted connections advance before more connections can evict them.
        tokio::task::yield_now().await;
    }
}

impl ConnectionPool {
    /// Returns a pool of at most `max_connection_count` connections.
    pub fn new(max_connection_count: usize) -> Self {
        Self(Arc::new(Mutex::new(State {
            free_count: max_connection_count,
            ..State::default()
        })))
    }

    /// Admits a connection from `address`. Returns `None` if the pool is full of protected ones.
    pub fn admit(&self, address: IpAddr) -> Option<Admission> {
        let source = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let mut state = self.0.lock();
        if state.free_count > 0 {
            state.free_count -= 1;
        } else {
            let &(_, Reverse(id), source) = state.ranking.last()?;
            state
                .edit_source(source, |tokens| tokens.remove(&id))?
                .cancel();
        }
        state.next_id += 1;
        let (id, evicted) = (state.next_id, CancellationToken::new());
        state.edit_source(source, |tokens| tokens.insert(id, evicted.clone()));
        Some(Admission {
            pool: self.clone(),
            source,
            id,
            evicted,
            is_protected: false,
        })
    }
}

impl Admission {
    /// Returns the source under which the connection is counted.
    pub fn get_source(&self) -> IpAddr {
        self.source
    }

    /// Exempts the connection from eviction, unless it is evicted already.
    pub fn protect(&mut self) {
        let mut state = self.pool.0.lock();
        let token = state.edit_source(self.source, |tokens| tokens.remove(&self.id));
        self.is_protected |= token.is_some();
    }

    /// Leaves the pool. Returns `false` if the connection was evicted; it no longer can be.
    pub fn release(mut self) -> bool {
        self.protect();
        self.is_protected
    }

    /// Returns the token that an eviction cancels. The owner must then close the connection.
    pub fn get_eviction_token(&self) -> CancellationToken {
        self.evicted.clone()
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.protect();
        // An evicted connection has passed its entry on.
        self.pool.0.lock().free_count += usize::from(self.is_protected);
    }
}

impl State {
    fn edit_source<T>(
        &mut self,
        source: IpAddr,
        edit: impl FnOnce(&mut BTreeMap<u64, CancellationToken>) -> T,
    ) -> T {
        let compute_rank = |tokens: &BTreeMap<u64, _>| {
            Some((tokens.len(), Reverse(*tokens.first_key_value()?.0), source))
        };
        let mut tokens = self.evictable.remove(&source).unwrap_or_default();
        if let Some(rank) = compute_rank(&tokens) {
            self.ranking.remove(&rank);
        }
        let result = edit(&mut tokens);
        if let Some(rank) = compute_rank(&tokens) {
            self.ranking.insert(rank);
            self.evictable.insert(source, tokens);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit(pool: &ConnectionPool, address: &str) -> Option<Admission> {
        pool.admit(address.parse().unwrap())
    }

    #[test]
    fn eviction_spares_an_older_connection_from_another_source() {
        let pool = ConnectionPool::new(3);
        let addresses = ["192.0.2.1", "2001:db8::1", "2001:db8::2", "192.0.2.2"];
        let admissions = addresses.map(|address| admit(&pool, address).unwrap());
        let list_evicted = || {
            admissions
                .each_ref()
                .map(|entry| entry.evicted.is_cancelled())
        };
        assert_eq!(list_evicted(), [false, true, false, false]);
        let _newest = admit(&pool, "192.0.2.3");
        assert_eq!(list_evicted(), [true, true, false, false]);
    }

    #[test]
    fn only_protected_connections_fill_the_pool() {
        let pool = ConnectionPool::new(1);
        let [mut evicted, mut kept] = [(); 2].map(|()| admit(&pool, "192.0.2.1").unwrap());
        evicted.protect();
        kept.protect();
        drop(evicted);
        assert!(admit(&pool, "192.0.2.2").is_none());
        assert!(!kept.evicted.is_cancelled());
        drop(kept);
        assert!(admit(&pool, "192.0.2.2").is_some());
        assert_eq!(pool.0.lock().free_count, 1);
    }
}
