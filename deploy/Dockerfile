# From the repository's root: docker build -f deploy/Dockerfile --build-arg SHOAL_COMMIT=$(git rev-parse --short HEAD) -t shoal .

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
ARG SHOAL_COMMIT
RUN cargo build --profile packaged --locked --package shoal

FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/*
RUN useradd --uid 10001 shoal && install -d -o shoal -g shoal /var/lib/shoal
COPY --from=build /src/target/packaged/shoal /usr/local/bin/
USER 10001
ENV SHOAL_DATA_DIR=/var/lib/shoal
VOLUME /var/lib/shoal
EXPOSE 9092 9093 9093/udp 9094
ENTRYPOINT ["shoal"]
CMD ["broker"]
