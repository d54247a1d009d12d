package dev.twinlane.sim;

import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The operator's way to the simulated exchange. */
final class ExchangeLine implements VenueLine {
  private final AdminLine<ExchangeControl> line;
  private ExchangeControl.@Nullable Status status;

  ExchangeLine(Environment environment) {
    line =
        new AdminLine<>(
            environment, Names.EXCHANGE, ExchangeControl.SERVICE, ExchangeControl.CODEC);
  }

  @Override
  public void ask(ExchangeControl request, Consumer<ExchangeControl.Status> done) {
    line.ask(
        request,
        answer -> {
          status = null;
          done.accept((ExchangeControl.Status) answer);
        });
  }

  @Override
  public void refresh() {
    if (line.idle()) {
      line.ask(
          new ExchangeControl.GetStatus(true), answer -> status = (ExchangeControl.Status) answer);
    }
  }

  @Override
  public ExchangeControl.@Nullable Status status() {
    return status;
  }

  @Override
  public void onStopped(String node) {
    if (node.equals(Names.EXCHANGE)) {
      status = null;
      line.hangUp();
    }
  }

  @Override
  public long poll(long nowNs) {
    return line.poll(nowNs);
  }
}
