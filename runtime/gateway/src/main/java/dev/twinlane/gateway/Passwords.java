package dev.twinlane.gateway;

import java.util.Optional;

/** The passwords of logins. One goes into its Logon, and into no log, note or status. */
public interface Passwords {
  Passwords NONE = login -> Optional.empty();

  /** Returns a login's password, if it has one. It must not block. */
  Optional<String> of(String login);

  /** Returns the file of the client certificate for a venue, or nothing. It must not block. */
  default String identityFile(String venue) {
    return "";
  }
}
