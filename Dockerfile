# One image with both executables. See docs/deployment.md.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY tools tools
RUN cargo build --release --locked --package latchdb --package latchdb-connect

FROM debian:bookworm-slim
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates libssl3 && rm -rf /var/lib/apt/lists/*
RUN install --directory --owner 7379 --group 7379 /var/lib/latchdb
COPY --from=build /source/target/release/latchdb /source/target/release/latchdb-connect /usr/local/bin/
USER 7379:7379
WORKDIR /var/lib/latchdb
EXPOSE 7379 7380 7400 7400/udp
CMD ["latchdb", "serve", "--config", "/var/lib/latchdb"]
