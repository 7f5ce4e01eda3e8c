import static java.nio.charset.StandardCharsets.US_ASCII;

import com.wovenline.Call;
import com.wovenline.CallListener;
import com.wovenline.CallOptions;
import com.wovenline.Layer;
import com.wovenline.State;
import com.wovenline.Statistics;
import java.util.Locale;
import java.util.Scanner;

/** test_caller/test_caller.cc, on the Java binding. */
public class TestCaller implements CallListener {
  public static void main(String[] arguments) throws InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((thread, exception) -> printLine("uncaught", exception));
    Scanner input = new Scanner(System.in);
    CallOptions options = new CallOptions();
    options.bindIp = arguments[0];
    options.logLevel = LogLevel.DEBUG;
    Call call = new Call(input.next(), options, new TestCaller());
    Thread sender = new Thread(() -> sendMedia(call));
    sender.setDaemon(true);
    sender.start();
    while (input.hasNext()) {
      try {
        runCommand(call, input.next(), input);
      } catch (IllegalArgumentException error) {
        printLine("error", error.getMessage());
      }
    }
    Statistics statistics = call.getStatistics();
    // The sender still uses the call.
    Statistics record = call.closeCall();
    sender.join();
    assert statistics.durationUs > 0 && statistics.durationUs <= record.durationUs;
    assert call.sendMessage(new byte[1]) == 0 && call.closeCall() == null;
    printLine("delivered_audio", record.deliveredPackets[Layer.AUDIO.ordinal()]);
  }

  static void printLine(String name, Object... values) {
    StringBuilder line = new StringBuilder(name);
    for (Object value : values) line.append(' ').append(value);
    System.out.println(line);
  }

  static void sendMedia(Call call) {
    for (int number = 0; call.getState() != null; ++number) {
      for (int layer = 0; layer < (number % 10 == 0 ? Layer.values().length : 1); ++layer) {
        int size = layer == 0 ? 100 : 1500;
        String payload = (number + Character.toString('a' + (number + layer) % 26).repeat(size)).substring(0, size);
        call.sendFrame(Layer.values()[layer], payload.getBytes(US_ASCII));
      }
      try {
        Thread.sleep(20);
      } catch (InterruptedException interruption) {
        return;
      }
    }
  }

  static void runCommand(Call call, String command, Scanner input) {
    switch (command) {
      case "send_message" -> call.sendMessage(input.next().getBytes(US_ASCII));
      case "subscribe", "unsubscribe" ->
          call.setLayerSubscribed(Layer.values()[input.nextInt()], command.equals("subscribe"));
      case "replace_network" -> {
        call.addNetwork(input.next(), true);
        assert call.getNetworkStatistics(0).sentBytes > 0;
        call.removeNetwork(0);
      }
      case "measure_regions" -> printLine("regions", Call.measureRegions(input.next(), input.next()).stream()
          .map(region -> region.name + "=" + region.roundTripUs).toArray());
      default -> throw new UnsupportedOperationException("unknown command " + command);
    }
  }

  @Override
  public void onPacket(Call call, Layer layer, byte[] payload, int sequenceNumber, long sendTimeUs) {
    printLine("packet", layer.ordinal(), new String(payload, US_ASCII));
  }

  @Override
  public void onStatusChange(Call call, State state) {
    printLine("status", (state.status + " " + state.reason).toLowerCase(Locale.ROOT));
  }

  @Override
  public void onTargetChange(Call call, State state) {
    printLine("layer_mask", state.activeLayerMask);
  }

  @Override
  public void onKeyFrameRequest(Call call, Layer layer) {
    printLine("key_frame_request", layer.ordinal());
  }

  @Override
  public void onMessage(Call call, byte[] message) {
    printLine("message", new String(message, US_ASCII));
  }

  @Override
  public void onMessageResult(Call call, long messageId, MessageOutcome outcome) {
    printLine("result", messageId, outcome.ordinal());
    if (messageId == 1) throw new RuntimeException("from a callback");
  }

  @Override
  public void onLog(Call call, LogLevel level, String message) {
    printLine("log", level.ordinal() + 1, message);
  }

  @Override
  public void configureSocket(int fd, String bindIp) {
    printLine("socket", bindIp);
  }
}
