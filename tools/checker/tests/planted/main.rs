//! Each test builds a valid history, plants one violation, and expects the check that names it.

mod builder;
mod compound;
mod convergence;
mod feeds;
mod files;
mod outcomes;
mod ranked;
mod rounds;
mod rules;
mod sessions;
mod standings;
mod thresholds;
