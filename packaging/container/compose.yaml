# The nodes of one host, in place of the systemd units: `docker compose --profile relay up --detach`.
# See docs/deployment.md.
name: wovenline

x-node: &node
  image: ${WOVENLINE_IMAGE:-wovenline}
  # Port mappings would add NAT to every packet, and hide the source addresses that etcd checks.
  network_mode: host
  restart: unless-stopped
  # SIGTERM drains a relay for at most drain_timeout_ms, and makes a control node hand over.
  stop_grace_period: 30s
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  ulimits: {nofile: 524288}

services:
  relay:
    <<: *node
    profiles: [relay]
    command: [relay, --config, /etc/wovenline/relay.toml]
    # Only a relay group needs it.
    environment: [WOVENLINE_IP]
    volumes:
      - /etc/wovenline:/etc/wovenline:ro
      - relay-state:/var/lib/wovenline
    healthcheck:
      test: [CMD, curl, --silent, --fail, "http://127.0.0.1:7501/readyz"]
      interval: 5s

  control:
    <<: *node
    profiles: [control]
    command: [control, --config, /etc/wovenline/control.toml]
    volumes:
      - /etc/wovenline:/etc/wovenline:ro
      - control-data:/var/lib/wovenline
    healthcheck:
      test: [CMD, curl, --silent, --fail, "http://127.0.0.1:7402/readyz"]
      interval: 5s

volumes:
  relay-state:
  control-data:
