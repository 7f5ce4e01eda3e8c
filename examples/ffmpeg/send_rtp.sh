#!/usr/bin/env bash
# Usage: send_rtp.sh IP SECONDS
# Sends a tone as Opus to IP:5004 and a test pattern as VP8 to IP:5006, in RTP packets of ffmpeg's default size.
set -euo pipefail
ip=$1 seconds=$2

exec ffmpeg -nostdin -loglevel error \
  -re -f lavfi -i "sine=sample_rate=48000:duration=$seconds" \
  -re -f lavfi -i "testsrc2=size=320x180:rate=30:duration=$seconds" \
  -map 0 -c:a libopus -b:a 32k -payload_type 111 -f rtp "rtp://$ip:5004" \
  -map 1 -c:v libvpx -deadline realtime -cpu-used 8 -g 30 -b:v 200k -maxrate 200k -bufsize 200k -payload_type 96 \
  -f rtp "rtp://$ip:5006" >/dev/null
