package keystone.node;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import keystone.runtime.Loop;
import keystone.runtime.Pacer;

/** Another thread of a process, which gets to its tasks only when it is told to. */
final class HeldLoop implements Loop {
  private final Loop process;
  private final List<Runnable> tasks = new ArrayList<>();

  HeldLoop(Loop process) {
    this.process = process;
  }

  void runTasks() {
    tasks.forEach(process::execute);
    tasks.clear();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public long nowNanos() {
    return process.nowNanos();
  }

  @Override
  public long epochMillis() {
    return process.epochMillis();
  }

  @Override
  public RandomGenerator random() {
    return process.random();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return process.schedule(delayNanos, task);
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    process.atEndOfTurn(task);
  }

  @Override
  public Pacer pacer() {
    return process.pacer();
  }
}
