#!/usr/bin/env bash
# Usage: send_simulcast.sh IP SECONDS
# Sends Opus to IP:5004 and three sizes of VP8 to IP:5006, 5008 and 5010, within the rates [300, 500, 800] kbit/s.
set -euo pipefail
ip=$1 seconds=$2

pipeline=(audiotestsrc is-live=true samplesperbuffer=960 num-buffers=$((50 * seconds)) ! "audio/x-raw,rate=48000"
  ! opusenc bitrate=32000 ! rtpopuspay ! udpsink host="$ip" port=5004
  videotestsrc is-live=true pattern=ball num-buffers=$((30 * seconds))
  ! "video/x-raw,format=I420,width=640,height=360,framerate=30/1" ! tee name=camera)
for layer in "160 90 200000 5006" "320 180 400000 5008" "640 360 650000 5010"; do
  read -r width height bit_rate port <<<"$layer"
  pipeline+=(camera. ! queue ! videoscale ! "video/x-raw,width=$width,height=$height"
    ! vp8enc deadline=1 cpu-used=8 end-usage=cbr target-bitrate="$bit_rate" keyframe-max-dist=30 lag-in-frames=0
    ! rtpvp8pay mtu=1200 ! udpsink host="$ip" port="$port")
done
exec gst-launch-1.0 --quiet "${pipeline[@]}"
