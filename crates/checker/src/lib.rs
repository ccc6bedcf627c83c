//! Checks a recorded client history against the guarantees.
