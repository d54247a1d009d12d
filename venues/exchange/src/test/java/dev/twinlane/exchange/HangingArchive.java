package dev.twinlane.exchange;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;

/** Lets no job end on the thread that writes the archive's copy, as a hung server would. */
final class HangingArchive {
  private final List<Runnable> held = new ArrayList<>();
  private boolean hangs;

  Environment around(Environment real) {
    held.clear();
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          Object result = method.invoke(real, arguments);
          return result instanceof Background thread && arguments[0].equals("journal")
              ? holding(thread)
              : result;
        };
    return (Environment)
        Proxy.newProxyInstance(
            Environment.class.getClassLoader(), new Class<?>[] {Environment.class}, handler);
  }

  void hang() {
    hangs = true;
  }

  void answer() {
    hangs = false;
    held.forEach(Runnable::run);
    held.clear();
  }

  private Background holding(Background thread) {
    return job ->
        thread.submit(
            () -> {
              job.run();
              return job;
            },
            ran -> end(ran, thread));
  }

  private void end(Job job, Background thread) {
    if (hangs) {
      held.add(() -> thread.submit(() -> job, Job::done));
    } else {
      job.done();
    }
  }
}
