package com.wovenline;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;

/**
 * One participant's end of a call. Each method is the function of wovenline.h with that name. An invalid argument,
 * ticket or size throws IllegalArgumentException, and a refusal by the system IllegalStateException.
 *
 * <p>Any thread may call any method at any time. Once the call is closed, they do nothing, and return false, 0 or null.
 */
public final class Call implements AutoCloseable {
  static {
    System.loadLibrary("wovenline_jni");
  }

  private static final Layer[] LAYERS = Layer.values();
  // values() allocates, so it would lose a result while the heap is full.
  private static final CallListener.MessageOutcome[] MESSAGE_OUTCOMES = CallListener.MessageOutcome.values();
  // The values of wovenline_event_type.
  private static final int EVENT_STATUS = 0;
  private static final int EVENT_TARGET = 1;
  private static final int EVENT_KEY_FRAME_REQUEST = 2;

  private final CallListener listener;
  // Each use of nativeHandle holds the read lock, so that no thread frees it meanwhile.
  private final ReadWriteLock handleLock = new ReentrantReadWriteLock();
  private long nativeHandle;

  /** Blocks for up to 450 ms, and returns the regions that answered, the nearest first. bindIp may be null. */
  public static List<Region> measureRegions(String probeList, String bindIp) {
    return Arrays.asList(nativeMeasureRegions(probeList, bindIp));
  }

  /** Starts connecting, and returns without waiting for the network. */
  public Call(String ticket, CallOptions options, CallListener listener) {
    this.listener = Objects.requireNonNull(listener, "listener is null");
    handleLock.writeLock().lock();
    try {
      nativeHandle = nativeOpenCall(
          ticket, options.bindIp, options.disableTls, options.logLevel.ordinal(), overridesOnMessage(listener));
    } finally {
      handleLock.writeLock().unlock();
    }
  }

  /** Leaves the call, and returns its quality record. No callback starts afterwards. */
  public Statistics closeCall() {
    handleLock.writeLock().lock();
    long handle = nativeHandle;
    nativeHandle = 0;
    // Closing waits for a running callback, which may need the read lock.
    handleLock.writeLock().unlock();
    return handle == 0 ? null : nativeCloseCall(handle);
  }

  @Override
  public void close() {
    closeCall();
  }

  /** Sends one packet, or the packets of one video frame. Returns false if any is dropped. */
  public boolean sendFrame(Layer layer, byte[]... packets) {
    return queryHandle(handle -> nativeSendFrame(handle, layer.ordinal(), packets, false), false);
  }

  public boolean sendKeyFrame(Layer layer, byte[]... packets) {
    return queryHandle(handle -> nativeSendFrame(handle, layer.ordinal(), packets, true), false);
  }

  /** Returns the message's ID, or 0 if it is dropped. */
  public long sendMessage(byte[] message) {
    return queryHandle(handle -> nativeSendMessage(handle, message), 0L);
  }

  public void requestKeyFrame(Layer layer) {
    useHandle(handle -> nativeRequestKeyFrame(handle, layer.ordinal()));
  }

  public void setLayerPaused(Layer layer, boolean isPaused) {
    useHandle(handle -> nativeSetLayerPaused(handle, layer.ordinal(), isPaused));
  }

  public void setLayerSubscribed(Layer layer, boolean isSubscribed) {
    useHandle(handle -> nativeSetLayerSubscribed(handle, layer.ordinal(), isSubscribed));
  }

  /** Returns the network's ID. */
  public int addNetwork(String bindIp, boolean isMetered) {
    return queryHandle(handle -> nativeAddNetwork(handle, bindIp, isMetered), 0);
  }

  public void setNetworkMetered(int networkId, boolean isMetered) {
    useHandle(handle -> nativeSetNetworkMetered(handle, networkId, isMetered));
  }

  public void removeNetwork(int networkId) {
    useHandle(handle -> nativeRemoveNetwork(handle, networkId));
  }

  public NetworkStatistics getNetworkStatistics(int networkId) {
    return queryHandle(handle -> nativeGetNetworkStatistics(handle, networkId), null);
  }

  public State getState() {
    return queryHandle(Call::nativeGetState, null);
  }

  public Statistics getStatistics() {
    return queryHandle(Call::nativeGetStatistics, null);
  }

  private static boolean overridesOnMessage(CallListener listener) {
    try {
      Class<?> type = listener.getClass().getMethod("onMessage", Call.class, byte[].class).getDeclaringClass();
      return type != CallListener.class;
    } catch (NoSuchMethodException error) {
      throw new IllegalStateException("CallListener.onMessage was renamed; apply proguard-rules.pro", error);
    }
  }

  private <T> T queryHandle(LongFunction<T> query, T closedResult) {
    handleLock.readLock().lock();
    try {
      return nativeHandle == 0 ? closedResult : query.apply(nativeHandle);
    } finally {
      handleLock.readLock().unlock();
    }
  }

  private void useHandle(LongConsumer operation) {
    queryHandle(handle -> {
      operation.accept(handle);
      return null;
    }, null);
  }

  // The native library calls the dispatch methods.
  private void dispatchPacket(int layer, byte[] payload, int sequenceNumber, long sendTimeUs) {
    listener.onPacket(this, LAYERS[layer], payload, sequenceNumber, sendTimeUs);
  }

  private void dispatchEvent(int type, int layer, int status, int reason, int targetKbitS, int activeLayerMask) {
    State state = new State(status, reason, targetKbitS, activeLayerMask);
    if (type == EVENT_STATUS) listener.onStatusChange(this, state);
    if (type == EVENT_TARGET) listener.onTargetChange(this, state);
    if (type == EVENT_KEY_FRAME_REQUEST) listener.onKeyFrameRequest(this, LAYERS[layer]);
  }

  private void dispatchMessage(byte[] message) {
    listener.onMessage(this, message);
  }

  private void dispatchMessageResult(long messageId, int outcome) {
    listener.onMessageResult(this, messageId, MESSAGE_OUTCOMES[outcome]);
  }

  private void dispatchLog(int levelIndex, String message) {
    listener.onLog(this, CallListener.LogLevel.values()[levelIndex], message);
  }

  private void dispatchSocket(int fd, String bindIp) {
    listener.configureSocket(fd, bindIp);
  }

  private void dispatchException(Throwable exception) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, exception);
  }

  private static native Region[] nativeMeasureRegions(String probeList, String bindIp);
  private native long nativeOpenCall(
      String ticket, String bindIp, boolean disableTls, int logLevelIndex, boolean acceptsMessages);
  private static native Statistics nativeCloseCall(long handle);
  private static native boolean nativeSendFrame(long handle, int layer, byte[][] packets, boolean isKeyFrame);
  private static native long nativeSendMessage(long handle, byte[] message);
  private static native void nativeRequestKeyFrame(long handle, int layer);
  private static native void nativeSetLayerPaused(long handle, int layer, boolean isPaused);
  private static native void nativeSetLayerSubscribed(long handle, int layer, boolean isSubscribed);
  private static native int nativeAddNetwork(long handle, String bindIp, boolean isMetered);
  private static native void nativeSetNetworkMetered(long handle, int networkId, boolean isMetered);
  private static native void nativeRemoveNetwork(long handle, int networkId);
  private static native NetworkStatistics nativeGetNetworkStatistics(long handle, int networkId);
  private static native State nativeGetState(long handle);
  private static native Statistics nativeGetStatistics(long handle);
}
