package dev.twinlane.node.admin;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.Names;
import java.util.function.BiConsumer;

/** Listens for an operator's requests. */
public final class AdminService {
  private AdminService() {}

  /**
   * Has {@code handler} answer each request. It refuses one by throwing {@link BadInputException}.
   */
  public static void listen(Environment environment, BiConsumer<Link, AdminMessage> handler) {
    environment
        .network()
        .listen(
            AdminMessage.SERVICE,
            Names::mayOperate,
            (link, buffer, offset, length) -> {
              try {
                handler.accept(link, AdminMessage.CODEC.decode(buffer, offset, length));
              } catch (BadInputException refused) {
                String reason = String.valueOf(refused.getMessage());
                AdminMessage.CODEC.send(link, new AdminMessage.Answer(reason, false));
              }
            });
  }
}
