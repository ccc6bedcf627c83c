//! Composable join-semilattices with monotone queries.
