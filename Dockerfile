# An image with the `seamline` binary. `docker run --rm -it IMAGE` runs the demo; docs/manual/deploying.md has a real node's flags.
FROM rust:1-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked

FROM debian:bookworm-slim
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/* \
    && useradd --system --create-home seamline
COPY --from=build /source/target/release/seamline /usr/local/bin/
USER seamline
WORKDIR /home/seamline
# SQL, Arrow Flight, HTTP, and peers.
EXPOSE 4567 4568 4569 4570
ENTRYPOINT ["seamline"]
CMD ["demo"]
