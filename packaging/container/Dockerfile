# The image of relays and control nodes. Its context is the output of `make package`:
#   docker build --file packaging/container/Dockerfile --tag wovenline build/packages
# BASE_IMAGE must be the distribution on which the package was built.
ARG BASE_IMAGE=debian:12-slim
FROM ${BASE_IMAGE}

COPY wovenline_*.deb /tmp/
# The IDs are fixed, so that manifests and volumes can name them.
RUN groupadd --system --gid 740 wovenline \
    && useradd --system --uid 740 --gid 740 --home-dir /var/lib/wovenline --shell /usr/sbin/nologin wovenline \
    && apt-get update \
    && apt-get install --yes --no-install-recommends /tmp/wovenline_*.deb etcd-server curl \
    && rm -rf /tmp/wovenline_*.deb /var/lib/apt/lists/* \
    && install --directory --owner wovenline --group wovenline /var/lib/wovenline

USER 740:740
# A relay keeps its ID and its clock state there, and a control node its data.
ENV STATE_DIRECTORY=/var/lib/wovenline RUNTIME_DIRECTORY=/var/lib/wovenline
VOLUME /var/lib/wovenline
ENTRYPOINT ["wovenline"]
CMD ["relay", "--config", "/etc/wovenline/relay.toml"]
