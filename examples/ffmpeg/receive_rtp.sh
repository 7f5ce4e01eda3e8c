#!/usr/bin/env bash
# Usage: receive_rtp.sh IP OUTPUT_DIRECTORY
# Decodes Opus from IP:6004 into audio.raw (16-bit mono) and VP8 from IP:6006 into video0.yuv, until nothing has
# arrived for 5 s.
set -euo pipefail
ip=$1 output_directory=$2

cat >"$output_directory/call.sdp" <<END
v=0
c=IN IP4 $ip
m=audio 6004 RTP/AVP 111
a=rtpmap:111 opus/48000/2
m=video 6006 RTP/AVP 96
a=rtpmap:96 VP8/90000
END
# Repaired packets arrive out of order, at most 400 ms after they were sent.
exec ffmpeg -nostdin -loglevel warning -y -protocol_whitelist file,rtp,udp -max_delay 400000 -listen_timeout 5 \
  -threads 1 -localaddr "$ip" -i "$output_directory/call.sdp" \
  -map 0:a -ac 1 -f s16le "$output_directory/audio.raw" \
  -map 0:v -fps_mode passthrough -f rawvideo "$output_directory/video0.yuv"
