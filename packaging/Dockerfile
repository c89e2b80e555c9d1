# The image that the Helm chart runs. After scripts/package, in the checkout:
#   docker build -f packaging/Dockerfile -t eshuf:0.5.0 .
ARG BASE=docker.io/library/debian:12-slim
FROM ${BASE}

# The chart's scripts need curl and jq.
RUN --mount=type=bind,source=dist,target=/dist \
    useradd --system --uid 10001 --home-dir /var/lib/eshuf eshuf && \
    apt-get update && \
    apt-get install -y --no-install-recommends /dist/eshuf_*.deb curl jq && \
    rm -rf /var/lib/apt/lists/*

# A build without Parquet has no such folder.
RUN --mount=type=bind,source=build,target=/build \
    if [ -d /build/arrow/lib ]; then \
      mkdir -p /usr/lib/eshuf/arrow/lib && cp -a /build/arrow/lib/*.so* /usr/lib/eshuf/arrow/lib; \
    fi

USER 10001
ENTRYPOINT ["eshuf"]
