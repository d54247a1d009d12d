/** The replicated state of logins: their holders, numbers, takeovers and throttles. */
package dev.twinlane.gateway.state.login;
