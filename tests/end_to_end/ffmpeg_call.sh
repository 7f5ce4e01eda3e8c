#!/usr/bin/env bash
# Usage: ffmpeg_call.sh WOVENLINE
# The steps of docs/ffmpeg.md. ffmpeg's Opus and VP8 RTP crosses two gateways and a link with 15% loss, and the frames
# that the far end decodes are compared with those of the file that was sent.
set -euo pipefail

wovenline=$(realpath "$1")
scenario=$(realpath "$(dirname "$0")/../../examples/lossy_mesh.toml")
work_directory=$(mktemp -d)
cd "$work_directory"

clean_up() {
  local status=$?
  jobs -p | xargs --no-run-if-empty kill 2>/dev/null || true
  wait
  ((status == 0)) || tail -n 20 ./*.log
  rm -rf "$work_directory"
}
trap clean_up EXIT

wait_until() {
  local deadline=$((SECONDS + 60))
  until "$@"; do
    if ((SECONDS >= deadline)); then
      echo "timeout after 60 s waiting for: $*" >&2
      return 1
    fi
    sleep 0.1
  done
}

is_udp_address_bound() {
  [[ -n $(ss --no-header --udp --listening --numeric src "$1") ]]
}

# Prints the MD5 of each frame of stream $1 in the framemd5 file $2.
list_frame_hashes() {
  awk -F ', *' -v stream="$1" '!/^#/ && $1 == stream { print $6 }' "$2"
}

ffmpeg=(ffmpeg -nostdin -loglevel warning)
"${ffmpeg[@]}" -f lavfi -i sine=frequency=440:sample_rate=48000 -f lavfi -i testsrc2=size=320x240:rate=30 -t 22 \
  -map 0 -map 1 -c:a libopus -b:a 32k -c:v libvpx -deadline realtime -b:v 500k -g 15 source.webm
"${ffmpeg[@]}" -i source.webm -t 20 -map 0:a -map 0:v -fps_mode passthrough -f framemd5 sent.md5

"$wovenline" up "$scenario" --state-dir state >up.log 2>&1 &
wait_until test -f state/cluster.json
sender_ip=$(jq -r .regions.a.caller_ip state/cluster.json)
receiver_ip=$(jq -r .regions.b.caller_ip state/cluster.json)

curl --silent --show-error --fail-with-body --noproxy '*' --retry 5 --output call.json --request PUT \
  --header "Authorization: Bearer $(jq -r .api_token state/cluster.json)" \
  --data '{"participants": [{"id": "p1", "region": "a", "video_kbit_s": [800]},
                            {"id": "p2", "region": "b", "video_kbit_s": []}]}' \
  "$(jq -r '.control_urls[0]' state/cluster.json)/v1/calls/ffmpeg"
jq -r '.participants[0].ticket' call.json >p1.ticket
jq -r '.participants[1].ticket' call.json >p2.ticket

"$wovenline" gateway --ticket-file p1.ticket --bind "$sender_ip" \
  --send "audio=$sender_ip:5004" --send "video0=$sender_ip:5006" >p1.log 2>&1 &
"$wovenline" gateway --ticket-file p2.ticket --bind "$receiver_ip" \
  --receive "audio=$receiver_ip:6004" --receive "video0=$receiver_ip:6006" >p2.log 2>&1 &
wait_until grep -qw connected p1.log
wait_until grep -qw connected p2.log

cat >call.sdp <<EOF
v=0
o=- 0 0 IN IP4 $receiver_ip
s=call
c=IN IP4 $receiver_ip
t=0 0
m=audio 6004 RTP/AVP 111
a=rtpmap:111 opus/48000/2
m=video 6006 RTP/AVP 96
a=rtpmap:96 VP8/90000
EOF
# The sender goes on for 2 s after the part that is compared, so the receiver ends by itself.
"${ffmpeg[@]}" -protocol_whitelist file,udp,rtp -localaddr "$receiver_ip" \
  -max_delay 500000 -reorder_queue_size 500 -i call.sdp \
  -t 20 -map 0:a -map 0:v -fps_mode passthrough -f framemd5 received.md5 >receiver.log 2>&1 &
receiver_pid=$!
wait_until is_udp_address_bound "$receiver_ip:6006"

"${ffmpeg[@]}" -re -i source.webm \
  -map 0:a -c copy -payload_type 111 -rtpflags skip_rtcp -f rtp "rtp://$sender_ip:5004?localaddr=$sender_ip" \
  -map 0:v -c copy -payload_type 96 -rtpflags skip_rtcp -f rtp "rtp://$sender_ip:5006?localaddr=$sender_ip" \
  >sender.log 2>&1
wait "$receiver_pid"

sent_audio_count=$(list_frame_hashes 0 sent.md5 | wc -l)
received_audio_count=$(list_frame_hashes 0 received.md5 | wc -l)
sent_video_count=$(list_frame_hashes 1 sent.md5 | wc -l)
exact_video_count=$(comm -12 <(list_frame_hashes 1 sent.md5 | sort) <(list_frame_hashes 1 received.md5 | sort) | wc -l)
echo "decoded $received_audio_count of $sent_audio_count audio frames"
echo "decoded $exact_video_count of $sent_video_count video frames bit for bit"
# Without repair, 85% of the audio would arrive, and few video frames would have all their packets and references.
((sent_audio_count >= 1000 && received_audio_count * 100 >= sent_audio_count * 98))
((sent_video_count >= 600 && exact_video_count * 100 >= sent_video_count * 90))
