import com.wovenline.Call;
import com.wovenline.CallListener;
import com.wovenline.CallOptions;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;

/**
 * Usage: MessageReceiver default_listener|full_heap BIND_IP. Reads a ticket from its input, and prints "ready". With
 * full_heap, the heap is full from then until the next byte of input.
 */
public class MessageReceiver implements CallListener {
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((thread, exception) -> {});
    boolean fillsHeap = arguments[0].equals("full_heap");
    CallOptions options = new CallOptions();
    options.bindIp = arguments[1];
    CallListener listener = fillsHeap ? new MessageReceiver() : new CallListener() {};
    try (Call call = new Call(new Scanner(System.in).nextLine(), options, listener)) {
      FileOutputStream output = new FileOutputStream(FileDescriptor.out);
      byte[] readyLine = "ready\n".getBytes();
      // The first use of a method allocates.
      output.write(readyLine, 0, 0);
      System.in.available();
      Thread.sleep(1);
      List<byte[]> blocks = new ArrayList<>(100_000);
      for (int step = 0; System.in.available() == 0; ++step) {
        try {
          while (fillsHeap) blocks.add(new byte[1000]);
        } catch (OutOfMemoryError error) {
          // The next step takes what a later collection frees.
        }
        if (step == 3) output.write(readyLine, 0, readyLine.length);
        Thread.sleep(200);
      }
      blocks.clear();
      System.in.readAllBytes();
    }
  }

  @Override
  public void onMessage(Call call, byte[] message) {
    System.out.println("message_size " + message.length);
  }
}
