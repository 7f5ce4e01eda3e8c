#!/usr/bin/env bash
# Usage: receive_simulcast.sh IP OUTPUT_DIRECTORY
# Decodes what arrives at IP:6004 to 6010 into audio.raw (16-bit mono) and video0.yuv to video2.yuv, until SIGINT.
set -euo pipefail
ip=$1 output_directory=$2

# A recording can wait for every repaired packet. Live playback needs far less latency: see docs/gateway.md.
pipeline=(udpsrc address="$ip" port=6004 caps="application/x-rtp,media=audio,encoding-name=OPUS,clock-rate=48000"
  ! rtpjitterbuffer latency=400 ! rtpopusdepay ! opusdec ! audioconvert ! "audio/x-raw,format=S16LE,channels=1"
  ! filesink async=false location="$output_directory/audio.raw")
for layer in 0 1 2; do
  pipeline+=(udpsrc address="$ip" port=$((6006 + 2 * layer))
    caps="application/x-rtp,media=video,encoding-name=VP8,clock-rate=90000"
    ! rtpjitterbuffer latency=400 ! rtpvp8depay ! vp8dec
    ! filesink async=false location="$output_directory/video$layer.yuv")
done
exec gst-launch-1.0 --quiet --eos-on-shutdown "${pipeline[@]}"
