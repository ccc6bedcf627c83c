//! Deterministic fault simulation of whole clusters.
