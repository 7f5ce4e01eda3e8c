// Appended to the example's page. Samples what the browser has received, and posts the samples to the backend.
const SAMPLE_INTERVAL_MS = 25;
let samples = [];

async function takeSample() {
  const connection = window.connection;
  if (!connection?.localDescription) return;
  const sample = {index: connection.localDescription.type === "offer" ? 0 : 1};
  const statistics = await connection.getStats();
  sample.time_s = Date.now() / 1000;
  for (const entry of statistics.values()) {
    if (entry.type === "inbound-rtp" && entry.kind === "audio") {
      Object.assign(sample, {audio_packets: entry.packetsReceived, lost_audio_packets: entry.packetsLost,
        concealed_samples: entry.concealedSamples, total_samples: entry.totalSamplesReceived});
    } else if (entry.type === "inbound-rtp") {
      sample.nack_count = entry.nackCount;
      sample.frames = entry.framesDecoded;
      sample.key_frames = entry.keyFramesDecoded;
      sample.retransmitted_bytes = entry.retransmittedBytesReceived ?? 0;
      sample.video_bytes = entry.bytesReceived - sample.retransmitted_bytes;
    } else if (entry.type === "outbound-rtp" && entry.kind === "video") {
      Object.assign(sample, {encoded_frames: entry.framesEncoded, sent_bytes: entry.bytesSent,
        target_kbit_s: entry.targetBitrate / 1000});
    } else if (entry.type === "transport" && entry.selectedCandidatePairId) {
      const pair = statistics.get(entry.selectedCandidatePairId);
      const [local, remote] = [statistics.get(pair.localCandidateId), statistics.get(pair.remoteCandidateId)];
      sample.pair = `${local.url} ${local.priority} to port ${remote.port} ${remote.priority}`;
      sample.send_kbit_s = pair.availableOutgoingBitrate / 1000;
    }
  }
  if (sample.audio_packets && sample.frames) samples.push(sample);
}

setInterval(takeSample, SAMPLE_INTERVAL_MS);
setInterval(() => fetch("/samples", {method: "POST", body: JSON.stringify(samples.splice(0))}), 500);
