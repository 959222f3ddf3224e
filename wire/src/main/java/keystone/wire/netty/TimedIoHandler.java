package keystone.wire.netty;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.atomic.AtomicLong;

/** Adds up the time that a loop spends on anything but waiting for its sockets and timers. */
final class TimedIoHandler implements IoHandler {
  private final IoHandler handler;
  private final AtomicLong busyNanos;
  private long lastRunEndNanos = System.nanoTime();

  TimedIoHandler(IoHandler handler, AtomicLong busyNanos) {
    this.handler = handler;
    this.busyNanos = busyNanos;
  }

  @Override
  public int run(IoHandlerContext context) {
    // The loop has run its tasks since then.
    add(System.nanoTime() - lastRunEndNanos);
    int handled = handler.run(new Reporting(context));
    lastRunEndNanos = System.nanoTime();
    return handled;
  }

  @Override
  public void initialize() {
    lastRunEndNanos = System.nanoTime();
    handler.initialize();
  }

  @Override
  public void prepareToDestroy() {
    handler.prepareToDestroy();
  }

  @Override
  public void destroy() {
    handler.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return handler.register(handle);
  }

  @Override
  public void wakeup() {
    handler.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return handler.isCompatible(handleType);
  }

  /** Only the loop writes. */
  private void add(long nanos) {
    busyNanos.lazySet(busyNanos.getPlain() + nanos);
  }

  private final class Reporting implements IoHandlerContext {
    private final IoHandlerContext context;

    Reporting(IoHandlerContext context) {
      this.context = context;
    }

    @Override
    public boolean canBlock() {
      return context.canBlock();
    }

    @Override
    public long delayNanos(long nowNanos) {
      return context.delayNanos(nowNanos);
    }

    @Override
    public long deadlineNanos() {
      return context.deadlineNanos();
    }

    @Override
    public boolean shouldReportActiveIoTime() {
      return true;
    }

    @Override
    public void reportActiveIoTime(long nanos) {
      add(nanos);
    }
  }
}
